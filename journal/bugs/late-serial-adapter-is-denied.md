# The packaged services could deny a serial adapter that was plugged in later

**Found by** the independent test of connectors at c7adeaa, a lead from reading systemd.resource-control. It was not reproduced.

**Cause.** `DeviceAllow=char-ttyUSB` is resolved at the start of the service, and matches nothing while the driver is not loaded.

**Fix.** The services load `usbserial` and `cdc_acm` first, as that manual advises.

**Test.** None: it needs systemd and an adapter.
