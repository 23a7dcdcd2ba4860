# `verify-receipt` gave four wrong verdicts

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

It accepted a list with the further id `"p1 "`, an `$eq` object with another member order, and an unpaired surrogate in place of `?`. It refused a
file of mixed padding that `erase` had accepted.

## Cause

It stripped all lines or none, and merged equal results. The selector digest sorted the members of operands, whose order decides a comparison. UTF-8
encodes an unpaired surrogate as `?`.

## Fix

Distinct lines need distinct targets, and each padded line may stand for either form. The digest includes the member order of operands; digests of
earlier releases lack it, and still verify. Canonical JSON escapes an unpaired surrogate.

## Cost

Reasoned, not measured: the search over padded lines ends after a million hashed ids, about 20 s, and then asks for a file without padding.

## Test

`VerifyReceiptCommandTest`
