"""A replica's promised epoch, which reaches the disk no later than any record after it."""

from collections.abc import Sequence

from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.replication.disk import WriteCallback
from rokstad.replication.epochs import merge_epochs
from rokstad.replication.runtime import LinkContext
from rokstad.storage.batches import PackedRecord


class Promise:
    """`epoch` fences lower epochs at once, but supports a vote only when it is synced."""

    def __init__(self, context: LinkContext) -> None:
        self._context = context
        self.epoch = context.runtime.store.get_epoch(context.link)
        # A deletion of the link may be in progress, so the stored epoch is written again.
        self._synced_epoch = NO_EPOCH

    @property
    def is_synced(self) -> bool:
        return self._synced_epoch == self.epoch

    def merge_epoch(self, epoch: Epoch) -> None:
        self.epoch = merge_epochs(self.epoch, epoch)

    def sync_identities(self, callback: WriteCallback) -> None:
        """Write the promise and the identities of the addresses, before a `FileOperation`."""
        self._context.runtime.disk.submit_write(self._context.link, (), self.epoch, callback)

    def sync_records(
        self, records: Sequence[PackedRecord], callback: WriteCallback, delay_seconds: float = 0.0
    ) -> None:
        """Write `records` and the promise, and tell `callback` whether both are on disk.

        See `DiskQueue.submit_write` for `delay_seconds`. A new promise is not delayed.
        """
        disk, link, epoch = self._context.runtime.disk, self._context.link, self.epoch
        if self.is_synced:
            disk.submit_write(link, records, None, callback, delay_seconds)
            return

        def finish_write(is_written: bool) -> None:
            if is_written:
                self._synced_epoch = epoch
            callback(is_written)

        disk.submit_write(link, records, epoch, finish_write)
