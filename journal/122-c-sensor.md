# A sensor in C from the specification

## Problem
Nothing showed that a sensor fits 4 KiB of RAM, or that `docs/protocol.md` was enough to build one.

## Method
The codec and the format 2 packets were written from the page, before reading their Python. The flash layout and the UDP envelope are not independent: they have the same author as the Python ones. A differential test then gave both sensors the same random beacons.

## Keeping it small
| Item | Choice |
|---|---|
| A body can have thousands of bytes | The range coder keeps a window of its output and counts the rest. A fragment encodes the block again. |
| A beacon can have any number of own grants | Only the beacon's bytes are kept, and parsed again in each second. |

State and deepest stack are 3,440 bytes on x86-64.

## Where the page was not enough
The three body coders matched on the first run, and the lanes needed no change. The test found five differences, all now on the page:

- A report's body is padded for its tag, but not in the packet. With 45 tag bits the C sensor thought that a report did not fit.
- A setup that gets no cell is not applied.
- An acknowledgement that ends before the oldest sample is not stored.
- An introduction needs 4 bytes more than `min_size`.
- Some slot levels put a cell before the start of its second.

## Format 3
The C sensor was again changed from the page alone, and the tests afterwards. State and deepest stack are 3,520 bytes.

- The page gave a rate 57 bytes, but its fields add up to 55. Every block tag and rate report differed.
- The vectors took a second's alert after its beacon, against the order that the page states. In the stated order, the exchange has one more alert.
- The page did not say that `duty` comes from `downlink_duty_cycle`, or from which end alert cells are counted.

The settings were stored as a C struct, which no longer fits their record of 96 bytes. They are now 91 serialized bytes with a version. Older settings are dropped, since nothing in them is valid in format 3 except the acknowledged time, which the collector repeats. Samples and the series id are kept.
