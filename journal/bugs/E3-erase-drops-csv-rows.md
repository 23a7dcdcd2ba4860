# `erase --column` dropped rows silently

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

With a header that was sorted among the rows, two concatenated exports or two lone quotes, the command exited with 0 and left listed documents. It
refused a valid file with an address of two lines.

## Cause

Every row above the header counted as a title. Stray quotes were detected by counting the delimiters within one field.

## Fix

A row above the header is refused unless it is one text without a delimiter that is not in the id column. A row of several lines is split into the
rows that it would be without its quotes. It is refused if its quoted text ends at a delimiter or a line break, or if the database knows one of those
ids.

## Rejected options

Deciding by syntax alone: two lines of an address and two rows with stray quotes can have the same form.

## Cost

A title with a delimiter must be deleted from the file.

## Test

`IdListFileTest.refusesARowAboveTheHeaderOrInsideQuotes` and `readsAFieldOfSeveralLines`
