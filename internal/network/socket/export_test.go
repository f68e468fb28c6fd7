package socket

var ControlSocket = controlSocket
