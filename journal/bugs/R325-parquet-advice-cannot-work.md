# R325: refusals of Parquet columns gave advice that could not work

**Found by** a model tester.

**How it showed.** A date for a `timestamp` was to be cast to Unix seconds, and a struct for a `geo_point` was "not in the schema".

**Cause.** The messages ignored the field's type.

**Fix.** They name a timestamp with a time zone, and JSON text.

**Test.** `TestParquetTypeIsRefusedWithAdviceForItsField`.
