"""The exception that every failed call raises."""

from typing import NoReturn


class Error(Exception):
    """A failure with a stable `code`, such as "NOT_FOUND" or "SNAPSHOT_TOO_OLD"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def raise_interrupted_write(exception: BaseException) -> NoReturn:
    """Reports an exception that a signal handler has raised during a write, which may have applied.

    An Exception becomes the cause of OUTCOME_UNKNOWN, so that no handler repeats the write. Any
    other, such as KeyboardInterrupt, must still end the program, and gets that error as its cause.
    """
    error = Error("OUTCOME_UNKNOWN", f"{type(exception).__name__} has interrupted the write")
    if isinstance(exception, Exception):
        raise error from exception
    raise exception from error
