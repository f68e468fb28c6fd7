package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// MaxGatewayCount bounds the dedicated gateways that the test bed starts for one site.
const MaxGatewayCount = 64

// SetGatewayCount replaces GatewayCount.
func (s *Scenario) SetGatewayCount(count int) error {
	s.GatewayCount = Count(count)
	return s.checkGatewayCount()
}

func (s *Scenario) checkGatewayCount() error {
	if s.GatewayCount < 0 || s.GatewayCount > MaxGatewayCount {
		return fmt.Errorf("must be from 0 to %d, got %d", MaxGatewayCount, s.GatewayCount)
	}
	if s.GatewayCount == 0 && s.IsStockEtcd {
		return errors.New("must be at least 1 with stock_etcd")
	}
	if s.GatewayCount == 0 && s.HasEvent(func(event Event) bool {
		return slices.Contains(gatewayTargets, event.Target) || slices.Contains(gatewayTargets, event.AtPointTarget)
	}) {
		return fmt.Errorf("must be at least 1, because an event targets one of %v", gatewayTargets)
	}
	return nil
}
