# N211: a C sensor's reused flash replaced stored readings

Found by a model that tested the operator's tools. A C sensor kept its flash across `reconfigure-sensors --error-bound`. All 29 stored
readings of 100.0 became 20.0. As the spare of another sensor, it replaced that one's readings too.

## Cause

The C sensor accepted any flash, and does not declare it as reassigned. The collector took undeclared samples from before an installation
for those of a repeated change, although the link had never been restored.

## Fix

The C sensor refuses the flash of another installation. For those of 0.2.0, the collector requires evidence of an undone change
([N210](N210-returning-device-erased-readings.md)). Without it, an undeclared flash that overlaps readings with another `error_bound`
supplies no earlier second, since equal symbols are then different values.

With the earlier C sensor, no stored reading changed in the finder's three cases.

## What remains with a C sensor of 0.2.0

The collector cannot tell when such a sensor got its new file. Its samples between the command and its restart have the wrong scale, as with
a collector of 0.2.0. A spare's samples also supply the backlog of the device that it replaces.

## Tests

`tests/delivery/test_reused_flash.py`.
