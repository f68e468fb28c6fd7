# Figures of v0.4.0

Each benchmark ran `b7bb8a53`, which is v0.3.0, and a later build alternately, three times each, on an idle 32-core AMD EPYC VM. Times are in ms.
