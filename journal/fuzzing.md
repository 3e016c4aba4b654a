# Fuzzing the parsers

## Problem

The parsers had property tests with a few random byte edits. Those rarely pass a checksum or reach a second message, and no parser
had had a coverage-guided run.
