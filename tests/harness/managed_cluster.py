"""Manages the lifetime of a test cluster in a `with` statement."""

from abc import ABC, abstractmethod
from typing import Self


class ManagedCluster(ABC):
    """Starts on entry, and closes on exit or when the start fails."""

    @abstractmethod
    def start_cluster(self) -> None:
        ...

    @abstractmethod
    def close(self) -> None:
        ...

    def __enter__(self) -> Self:
        try:
            self.start_cluster()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
