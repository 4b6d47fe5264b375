"""The exception that every failed call raises."""


class Error(Exception):
    """A failure with a stable `code`, such as "NOT_FOUND" or "SNAPSHOT_TOO_OLD"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"
