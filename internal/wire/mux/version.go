package mux

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/kv"
)

func checkVersion(peer string, supported, required version.Number) error {
	if err := version.CheckPeer(peer, supported, required); err != nil {
		return kv.NewError(kv.CodeIncompatible, "%v", err)
	}
	return nil
}

// encodeAcceptance gives a library client of release v0.1.0 the empty payload that it requires.
func (c *serverConnection) encodeAcceptance() message {
	accepted := message{Header: Header{Type: FrameAccept}}
	if c.clientVersion != 0 {
		accepted = encodeMessage(c.server.format, accepted.Header, &acceptance{Version: version.Current, EchoesMarkers: true})
	}
	accepted.priority = true
	return accepted
}

func (c *Client) handleAcceptance(body payload) error {
	var accepted acceptance
	if err := c.decodePayload(body, &accepted); err != nil {
		return err
	}
	if err := checkVersion("the server at "+c.address, accepted.Version, version.Oldest); err != nil {
		return err
	}
	c.serverEchoesMarkers = accepted.EchoesMarkers
	close(c.accepted)
	return nil
}

// checkClientVersion refuses an older bridge, which would drop the fields that it does not know from what it passes on.
// Clients, orchestrators and operators pass nothing on.
func (c *serverConnection) checkClientVersion(method Method) error {
	switch method {
	case MethodForward, MethodForwardRenew, MethodConfirm, MethodReadChanges, MethodApplyChanges, MethodAcknowledge, MethodReadSeed, MethodStageSeed:
		if getRequiredVersion := c.server.backend.GetRequiredVersion; getRequiredVersion != nil {
			return checkVersion("the calling bridge", c.clientVersion, getRequiredVersion())
		}
	}
	return nil
}

// convertError gives a library client of release v0.1.0 a code that it knows. It takes any other as proof that no copy of a write had an effect.
func (c *serverConnection) convertError(err error) *kv.Error {
	converted := kv.ConvertError(err)
	if c.clientVersion == 0 && converted.Code == kv.CodeOverloaded {
		return &kv.Error{Code: kv.CodeUnavailable, Message: converted.Message}
	}
	return converted
}

// countOlderGateway adds delta to Backend.OlderGatewayCount if the connection's session is one of those.
func (c *serverConnection) countOlderGateway(delta int64) {
	if count := c.server.backend.OlderGatewayCount; count != nil && c.isGateway && c.clientVersion < version.Current {
		count.Add(delta)
	}
}
