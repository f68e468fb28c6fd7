# An HTTP/2 server of our own for stock clients
