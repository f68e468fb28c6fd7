# The main job at full size, after the speed work

## Question

Every full-size run of the faster build shared one machine and one disk among all its servers, and was judged by the project's own checker. Two things are therefore open:

1. Does the main job keep every promise at the planned load when nodes fail, as seen by an independent record? That load takes 21 cores, so a recorder and its faults do not fit beside other work.
2. Are the remaining writes of 141 to 251 ms in seeds caused by the shared disk? Only servers with disks of their own can tell.
