package keystone.model.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;

final class ColumnsTest {
  @Provide
  Arbitrary<List<?>> values() {
    Arbitrary<@Nullable Object> mixed =
        Arbitraries.<Object>oneOf(
                Arbitraries.longs(),
                Arbitraries.doubles(),
                Arbitraries.of(true, false),
                Arbitraries.strings().alpha())
            .injectNull(0.1);
    return Arbitraries.oneOf(mixed.list(), Arbitraries.longs().list());
  }

  @Provide
  Arbitrary<List<VertexId>> vertices() {
    Arbitrary<VertexId> plain = Arbitraries.longs().map(key -> VertexId.of(1, key));
    Arbitrary<VertexId> small =
        Arbitraries.integers().between(0, 20).map(n -> VertexId.of(n % 3, n / 3));
    Arbitrary<VertexId> named =
        Arbitraries.strings().alpha().ofMaxLength(2).map(text -> VertexId.of(1, text));
    return Arbitraries.oneOf(plain.list(), Arbitraries.oneOf(plain, small, named).list());
  }

  @Property(seed = "1")
  void valuesSurviveTheWireAndReuse(
      @ForAll("values") List<?> first, @ForAll("values") List<?> second) {
    ValueColumn column = new ValueColumn(0);
    first.forEach(column::add);
    column.truncate(first.size() / 2);
    second.forEach(column::add);
    ByteWriter out = new ByteWriter(0);
    column.write(out);

    ValueColumn read = ValueColumn.read(new ByteReader(out.toArray()));

    List<@Nullable Object> expected = new ArrayList<>(first.subList(0, first.size() / 2));
    expected.addAll(second);
    assertThat(IntStream.range(0, read.size()).mapToObj(read::get).toList()).isEqualTo(expected);
  }

  @Property(seed = "1")
  void verticesSurviveTheWire(@ForAll("vertices") List<VertexId> vertices) {
    ByteWriter out = new ByteWriter(0);
    VertexColumn.of(vertices.toArray(VertexId[]::new)).write(out);

    assertThat(all(VertexColumn.read(new ByteReader(out.toArray())))).isEqualTo(vertices);
  }

  @Property(seed = "1")
  void aSetNumbersDistinctVerticesInOrder(@ForAll("vertices") List<VertexId> vertices) {
    VertexColumn column = VertexColumn.of(vertices.toArray(VertexId[]::new));
    List<VertexId> distinct = List.copyOf(new LinkedHashSet<>(vertices));
    VertexSet set = new VertexSet(0);
    for (int row = 0; row < column.size(); row++) {
      assertThat(set.add(column, row)).isEqualTo(distinct.indexOf(vertices.get(row)));
    }
    assertThat(all(set.vertices())).isEqualTo(distinct);
  }

  private static List<VertexId> all(VertexColumn column) {
    return IntStream.range(0, column.size()).mapToObj(column::get).toList();
  }
}
