package keystone.bulk.table;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A column of a Parquet table that is not stored with its rows.
 *
 * @param values by row, from 0
 */
record ImpliedColumn(String name, LongFunction<@Nullable Object> values) {}
