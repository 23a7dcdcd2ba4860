# The release did not start from a non-ASCII directory

## Found by

An independent test of the release archive on real processes, run by a model.

## Symptom

Under `LC_ALL=C`, the JVM could not open its jar.

## Cause

The JVM decodes paths in the locale's encoding.

## Fix

The launcher selects `C.UTF-8` if its own path is not ASCII and the locale is.

## Cost

None.

## Test

`InstallationDirectoryTest`
