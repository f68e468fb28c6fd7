# The wide and heavy loads, and three sites, on separate machines

## Questions

One 32-core machine holds three times the planned load on 120 clients, and no more: its generators alone would need 39 cores for 200,000 clients. So only more machines can say:

1. Do 200,000 clients behind gateways migrate with no write over 2 s, and what limits them?
2. Do 10,000,000 keys and 40,000 writes a second, when each node has its own cores, memory and disk?
3. How long does a write wait when a process stops at peak, and the others do not inherit its cores?
4. Do three sites, 30 to 80 ms apart, migrate under one orchestrator?
