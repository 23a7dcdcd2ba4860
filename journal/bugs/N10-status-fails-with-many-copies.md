# `status` failed on a cluster with many copies

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

With 47,104 copies, `status` and `verify` reported "is not JSON".

## Cause

The commands parsed responses with the token limit of a request.

## Fix

They parse responses without it.

## Cost

None.

## Test

`FileCommandsTest.responseMayExceedTheTokenLimitOfARequest`
