"""Reproductions of bugs of c7adeaa on real processes. README.md has the command."""
