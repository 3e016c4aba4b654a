# A double tap removed corners of a drawing

Found by the browser test of drawing, once its clock was controlled. A drawing of four corners had two after a double tap. The mock clock was suspected first; a log of the events showed that the first tap had made no click.

**Cause.** A double click undid the last click, however old it was.

**Fix.** It undoes only a click of the press just before it.

**Test.** `web/tests/changes.test.ts`, "a double click without a first click…", which fails without the fix.
