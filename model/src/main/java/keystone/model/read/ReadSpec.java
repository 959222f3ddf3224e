package keystone.model.read;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * The work of one hop that is the same for all its vertices. A token that the catalog lacks ({@code
 * Catalog.UNKNOWN}) may be used anywhere: nothing has it.
 */
public sealed interface ReadSpec {
  /** In place of a label, matches all vertices. */
  int ANY_LABEL = -2;

  /** Whether a read of one label, or of any, is about the vertices of another. */
  static boolean covers(int label, int candidate) {
    return label == ANY_LABEL ? candidate < Catalog.FIRST_INTERNAL_LABEL : label == candidate;
  }

  /** All of these must pass. */
  List<Filter> filters();

  Projection projection();

  default Limit limit() {
    return Limit.NONE;
  }

  void write(ByteWriter out);

  /** A read of the same elements. A fetch takes no limit. */
  ReadSpec with(List<Filter> filters, Limit limit, Projection projection);

  /** The edges that it must not see. A type may be named twice. */
  default List<Expiry> expiries() {
    return List.of();
  }

  /** The same read, blind to the edges that have expired by a catalog (E1). */
  default ReadSpec withoutExpired(Catalog catalog) {
    return this;
  }

  /** Gives a group of one row for each input vertex that exists and passes. */
  record Fetch(List<Filter> filters, Projection projection) implements ReadSpec {
    /** Asks only which of them exist. */
    public static final Fetch EXISTENCE =
        new Fetch(List.of(), new Projection(false, false, new int[0], false, false));

    @Override
    public Fetch with(List<Filter> tests, Limit rows, Projection columns) {
      return new Fetch(tests, columns);
    }

    @Override
    public void write(ByteWriter out) {
      writeCommon(out, 0, this);
    }
  }

  /**
   * Gives the edge halves that each input vertex stores, in groups of one direction and type. A
   * self-loop has a half in each direction. An absent vertex has no edges.
   *
   * @param types empty for all types
   * @param bound a further filter, whose operand is the vertex's own {@link ReadInput#bounds()}
   * @param farEnds if present, only edges that end at one of these; see also {@link
   *     ReadInput#partners()}
   */
  record Expand(
      boolean outgoing,
      boolean incoming,
      int[] types,
      int farLabel,
      List<Filter> filters,
      @Nullable Filter bound,
      @Nullable VertexSet farEnds,
      Limit limit,
      Projection projection,
      List<Expiry> expiries)
      implements ReadSpec {
    /** Of every edge, in both directions. */
    public static Expand ofAll(Projection projection) {
      return ofAll(Limit.NONE, projection);
    }

    public static Expand ofAll(Limit limit, Projection projection) {
      return new Expand(
          true, true, new int[0], ANY_LABEL, List.of(), null, null, limit, projection);
    }

    /** One to which no expiry has been added yet. */
    public Expand(
        boolean outgoing,
        boolean incoming,
        int[] types,
        int farLabel,
        List<Filter> filters,
        @Nullable Filter bound,
        @Nullable VertexSet farEnds,
        Limit limit,
        Projection projection) {
      this(
          outgoing,
          incoming,
          types,
          farLabel,
          filters,
          bound,
          farEnds,
          limit,
          projection,
          List.of());
    }

    @Override
    public Expand withoutExpired(Catalog catalog) {
      List<Expiry> all = join(expiries, catalog.expiries(types));
      return all.isEmpty()
          ? this
          : new Expand(
              outgoing, incoming, types, farLabel, filters, bound, farEnds, limit, projection, all);
    }

    @Override
    public Expand with(List<Filter> tests, Limit rows, Projection columns) {
      return new Expand(
          outgoing, incoming, types, farLabel, tests, bound, farEnds, rows, columns, expiries);
    }

    public Expand along(int[] edgeTypes, int toLabel) {
      return new Expand(
          outgoing,
          incoming,
          edgeTypes,
          toLabel,
          filters,
          bound,
          farEnds,
          limit,
          projection,
          expiries);
    }

    @Override
    public void write(ByteWriter out) {
      writeCommon(out, 1, this);
      out.writeBoolean(outgoing);
      out.writeBoolean(incoming);
      out.writeIntArray(types);
      out.writeSignedVarLong(farLabel);
      out.writeOptional(bound, Filter::write);
      out.writeOptional(farEnds, (set, to) -> set.vertices().write(to));
      limit.write(out);
      out.writeList(expiries, Expiry::write);
    }
  }

  /**
   * Gives the vertices of a label, from every partition. It takes no input; groups name input 0, or
   * anything if it is {@linkplain #isStableScan stable}, since a node then names their target.
   */
  record Scan(int label, List<Filter> filters, Limit limit, Projection projection)
      implements ReadSpec {
    @Override
    public Scan with(List<Filter> tests, Limit rows, Projection columns) {
      return new Scan(label, tests, rows, columns);
    }

    @Override
    public void write(ByteWriter out) {
      writeCommon(out, 2, this);
      out.writeSignedVarLong(label);
      limit.write(out);
    }
  }

  /**
   * Gives the edges of a type, by their outgoing halves, from every partition. It takes no input;
   * groups are named as a {@link Scan}'s. The projection's vertices are the edges' ends.
   *
   * @param starts also gives each edge's start, in {@link Rows#starts()}
   * @param halves any but the usual only for counts
   */
  record EdgeScan(
      int type,
      Halves halves,
      boolean starts,
      List<Filter> filters,
      Limit limit,
      Projection projection,
      List<Expiry> expiries)
      implements ReadSpec {
    /** One to which no expiry has been added yet. */
    public EdgeScan(
        int type, boolean starts, List<Filter> filters, Limit limit, Projection projection) {
      this(type, starts, filters, limit, projection, List.of());
    }

    public EdgeScan(
        int type,
        boolean starts,
        List<Filter> filters,
        Limit limit,
        Projection projection,
        List<Expiry> expiries) {
      this(type, Halves.USUAL, starts, filters, limit, projection, expiries);
    }

    /** Counts some halves. The type may be {@link #ANY_LABEL}. */
    public static EdgeScan counting(int type, Halves halves) {
      return new EdgeScan(type, halves, false, List.of(), Limit.NONE, Projection.COUNT, List.of());
    }

    /** As {@link Expand#types}. */
    public int[] types() {
      return type == ANY_LABEL ? new int[0] : new int[] {type};
    }

    public EdgeScan withStarts() {
      return new EdgeScan(type, halves, true, filters, limit, projection, expiries);
    }

    @Override
    public EdgeScan withoutExpired(Catalog catalog) {
      return new EdgeScan(
          type,
          halves,
          starts,
          filters,
          limit,
          projection,
          join(expiries, catalog.expiries(types())));
    }

    @Override
    public EdgeScan with(List<Filter> tests, Limit rows, Projection columns) {
      return new EdgeScan(type, halves, starts, tests, rows, columns, expiries);
    }

    @Override
    public void write(ByteWriter out) {
      writeCommon(out, 3, this);
      out.writeSignedVarLong(type);
      out.writeSignedVarLong(halves.label);
      out.writeEnum(halves.direction);
      out.writeBoolean(starts);
      limit.write(out);
      out.writeList(expiries, Expiry::write);
    }
  }

  /** The halves of edges that the vertices of a label, or of any, store in one direction. */
  record Halves(int label, Direction direction) {
    public static final Halves USUAL = new Halves(ANY_LABEL, Direction.OUT);
  }

  /** Whether it tests, orders by or has a column for such a property. */
  default boolean usesProperty(IntPredicate such) {
    for (int property : projection().properties()) {
      if (such.test(property)) {
        return true;
      }
    }
    for (Filter filter : filters()) {
      if (such.test(filter.property())) {
        return true;
      }
    }
    Filter bound = this instanceof Expand expand ? expand.bound() : null;
    return such.test(limit().orderBy()) || (bound != null && such.test(bound.property()));
  }

  /** How many items the lists in its filters have. */
  default long comparedItems() {
    long items = 0;
    for (Filter filter : filters()) {
      items += filter.operand() instanceof List<?> list ? list.size() : 0;
    }
    return items;
  }

  /** Whether its targets are partitions, not the rows of an input. */
  default boolean isScan() {
    return this instanceof Scan || this instanceof EdgeScan;
  }

  /** Whether the answers of its partitions must be put in their order. */
  default boolean isStableScan() {
    return isScan() && limit().stable();
  }

  /** Whether its answer says nothing but which of its input vertices exist. */
  default boolean testsOnlyExistence() {
    return this instanceof Fetch
        && filters().isEmpty()
        && projection().properties().length == 0
        && !projection().wholeRows();
  }

  static ReadSpec read(ByteReader in) {
    int kind = in.readByte();
    List<Filter> filters = in.readList(Filter::read);
    Projection projection = Projection.read(in);
    return switch (kind) {
      case 0 -> new Fetch(filters, projection);
      case 1 ->
          new Expand(
              in.readBoolean(),
              in.readBoolean(),
              in.readIntArray(),
              (int) in.readSignedVarLong(),
              filters,
              in.readOptional(Filter::read),
              in.readOptional(from -> VertexSet.of(VertexColumn.read(from))),
              Limit.read(in),
              projection,
              in.readList(Expiry::read));
      case 2 -> new Scan((int) in.readSignedVarLong(), filters, Limit.read(in), projection);
      case 3 ->
          new EdgeScan(
              (int) in.readSignedVarLong(),
              new Halves((int) in.readSignedVarLong(), in.readEnum(Direction.values())),
              in.readBoolean(),
              filters,
              Limit.read(in),
              projection,
              in.readList(Expiry::read));
      default -> throw new FormatException("unknown kind of read: " + kind);
    };
  }

  private static List<Expiry> join(List<Expiry> some, List<Expiry> others) {
    return some.isEmpty() ? others : Stream.concat(some.stream(), others.stream()).toList();
  }

  private static void writeCommon(ByteWriter out, int kind, ReadSpec spec) {
    out.writeByte(kind);
    out.writeList(spec.filters(), Filter::write);
    spec.projection().write(out);
  }
}
