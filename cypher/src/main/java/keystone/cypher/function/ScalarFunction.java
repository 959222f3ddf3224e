package keystone.cypher.function;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import keystone.model.Strings;
import org.jspecify.annotations.Nullable;

/**
 * The functions that work on one row, by {@link Signature}. {@link Functions} evaluates them.
 *
 * <p>Inside the executor a vertex is only its id. So where the argument of {@link #KEYS} or {@link
 * #PROPERTIES} is a vertex, the executor passes the map of its properties instead.
 */
public enum ScalarFunction {
  ID("id(NODE|RELATIONSHIP): INTEGER"),
  ELEMENT_ID("elementId(NODE|RELATIONSHIP): STRING"),
  LABELS("labels(NODE): LIST<STRING>"),
  TYPE("type(RELATIONSHIP): STRING"),
  START_NODE("startNode(RELATIONSHIP): NODE"),
  END_NODE("endNode(RELATIONSHIP): NODE"),
  KEYS("keys(MAP|NODE|RELATIONSHIP): LIST<STRING>"),
  PROPERTIES("properties(MAP|NODE|RELATIONSHIP): MAP"),
  NODES("nodes(PATH): LIST<NODE>"),
  RELATIONSHIPS("relationships(PATH): LIST<RELATIONSHIP>"),
  LENGTH("length(PATH): INTEGER"),

  /** It is given the vertex that has the id, which the parser has a subquery find. */
  AS_NODE("gds.util.asNode(ANY): NODE"),

  COALESCE("coalesce(ANY...): ANY"),
  NULL_IF("nullIf(ANY, ANY): ANY"),
  VALUE_TYPE("valueType(ANY): STRING"),
  SIZE("size(LIST|STRING): INTEGER"),
  IS_EMPTY("isEmpty(LIST|STRING|MAP): BOOLEAN"),
  HEAD("head(LIST): ANY"),
  LAST("last(LIST): ANY"),
  TAIL("tail(LIST): LIST"),
  REVERSE("reverse(LIST|STRING): LIST|STRING"),
  RANGE("range(ANY, ANY, ANY?): LIST<INTEGER>"),

  TO_BOOLEAN("toBoolean(BOOLEAN|STRING|INTEGER): BOOLEAN"),
  TO_INTEGER("toInteger(BOOLEAN|STRING|NUMBER): INTEGER"),
  TO_FLOAT("toFloat(STRING|NUMBER): FLOAT"),
  TO_STRING("toString(BOOLEAN|STRING|NUMBER|INSTANT|DURATION|POINT): STRING"),
  TO_BOOLEAN_OR_NULL("toBooleanOrNull(ANY): BOOLEAN"),
  TO_INTEGER_OR_NULL("toIntegerOrNull(ANY): INTEGER"),
  TO_FLOAT_OR_NULL("toFloatOrNull(ANY): FLOAT"),
  TO_STRING_OR_NULL("toStringOrNull(ANY): STRING"),
  TO_BOOLEAN_LIST("toBooleanList(LIST): LIST<BOOLEAN>"),
  TO_INTEGER_LIST("toIntegerList(LIST): LIST<INTEGER>"),
  TO_FLOAT_LIST("toFloatList(LIST): LIST<FLOAT>"),
  TO_STRING_LIST("toStringList(LIST): LIST<STRING>"),

  ABS("abs(NUMBER): NUMBER"),
  SIGN("sign(NUMBER): INTEGER"),
  CEIL("ceil(NUMBER): FLOAT"),
  FLOOR("floor(NUMBER): FLOAT"),
  ROUND("round(NUMBER, NUMBER?, STRING?): FLOAT"),
  IS_NAN("isNaN(NUMBER): BOOLEAN"),
  SQRT("sqrt(NUMBER): FLOAT"),
  EXP("exp(NUMBER): FLOAT"),
  LOG("log(NUMBER): FLOAT"),
  LOG10("log10(NUMBER): FLOAT"),
  SIN("sin(NUMBER): FLOAT"),
  COS("cos(NUMBER): FLOAT"),
  TAN("tan(NUMBER): FLOAT"),
  COT("cot(NUMBER): FLOAT"),
  ASIN("asin(NUMBER): FLOAT"),
  ACOS("acos(NUMBER): FLOAT"),
  ATAN("atan(NUMBER): FLOAT"),
  ATAN2("atan2(NUMBER, NUMBER): FLOAT"),
  HAVERSIN("haversin(NUMBER): FLOAT"),
  DEGREES("degrees(NUMBER): FLOAT"),
  RADIANS("radians(NUMBER): FLOAT"),
  E("e(): FLOAT"),
  PI("pi(): FLOAT"),
  RAND("rand(): FLOAT"),
  RANDOM_UUID("randomUUID(): STRING"),

  TO_LOWER("toLower(STRING): STRING"),
  TO_UPPER("toUpper(STRING): STRING"),
  TRIM("btrim(STRING, STRING?): STRING"),
  LTRIM("ltrim(STRING, STRING?): STRING"),
  RTRIM("rtrim(STRING, STRING?): STRING"),
  LEFT("left(STRING, INTEGER): STRING"),
  RIGHT("right(STRING, INTEGER): STRING"),
  SUBSTRING("substring(STRING, INTEGER, INTEGER?): STRING"),
  REPLACE("replace(STRING, STRING, STRING): STRING"),
  SPLIT("split(STRING, STRING|LIST): LIST<STRING>"),
  CHAR_LENGTH("char_length(STRING): INTEGER"),
  NORMALIZE("normalize(STRING, STRING): STRING"),

  POINT("point(MAP|NODE|RELATIONSHIP): POINT"),
  POINT_DISTANCE("point.distance(ANY, ANY): FLOAT"),
  POINT_WITHIN_BOX("point.withinBBox(ANY, ANY, ANY): BOOLEAN"),
  COSINE_SIMILARITY("vector.similarity.cosine(LIST, LIST): FLOAT"),
  EUCLIDEAN_SIMILARITY("vector.similarity.euclidean(LIST, LIST): FLOAT"),

  TEXT_CLEAN("apoc.text.clean(STRING): STRING"),
  TEXT_COMPARE_CLEANED("apoc.text.compareCleaned(STRING, STRING): BOOLEAN"),
  TEXT_DISTANCE("apoc.text.distance(STRING, STRING): INTEGER"),
  TEXT_LEVENSHTEIN_DISTANCE("apoc.text.levenshteinDistance(STRING, STRING): INTEGER"),
  TEXT_LEVENSHTEIN_SIMILARITY("apoc.text.levenshteinSimilarity(STRING, STRING): FLOAT"),
  TEXT_FUZZY_MATCH("apoc.text.fuzzyMatch(STRING, STRING): BOOLEAN"),
  TEXT_HAMMING_DISTANCE("apoc.text.hammingDistance(STRING, STRING): INTEGER"),
  TEXT_JARO_WINKLER_DISTANCE("apoc.text.jaroWinklerDistance(STRING, STRING): FLOAT"),
  TEXT_SORENSEN_DICE_SIMILARITY("apoc.text.sorensenDiceSimilarity(STRING, STRING, STRING?): FLOAT"),
  TEXT_PHONETIC("apoc.text.phonetic(STRING): STRING"),
  TEXT_DOUBLE_METAPHONE("apoc.text.doubleMetaphone(STRING): STRING"),
  TEXT_JOIN("apoc.text.join(LIST, STRING): STRING"),
  TEXT_REPLACE("apoc.text.replace(STRING, STRING, STRING): STRING"),
  TEXT_REGREPLACE("apoc.text.regreplace(STRING, STRING, STRING): STRING"),
  TEXT_SPLIT("apoc.text.split(STRING, STRING, INTEGER?): LIST<STRING>"),
  TEXT_REGEX_GROUPS("apoc.text.regexGroups(STRING, STRING): LIST"),
  TEXT_CAPITALIZE("apoc.text.capitalize(STRING): STRING"),
  TEXT_CAPITALIZE_ALL("apoc.text.capitalizeAll(STRING): STRING"),
  TEXT_DECAPITALIZE("apoc.text.decapitalize(STRING): STRING"),
  TEXT_LPAD("apoc.text.lpad(STRING, INTEGER, STRING?): STRING"),
  TEXT_RPAD("apoc.text.rpad(STRING, INTEGER, STRING?): STRING"),

  UTIL_VALIDATE_PREDICATE("apoc.util.validatePredicate(BOOLEAN, STRING, LIST): BOOLEAN"),
  UTIL_MD5("apoc.util.md5(LIST): STRING"),
  UTIL_SHA1("apoc.util.sha1(LIST): STRING"),
  UTIL_SHA256("apoc.util.sha256(LIST): STRING"),
  UTIL_SHA512("apoc.util.sha512(LIST): STRING"),

  COLL_SUM("apoc.coll.sum(LIST): FLOAT"),
  COLL_AVG("apoc.coll.avg(LIST): FLOAT"),
  COLL_MIN("apoc.coll.min(LIST): ANY"),
  COLL_MAX("apoc.coll.max(LIST): ANY"),
  COLL_SORT("apoc.coll.sort(LIST): LIST"),
  COLL_CONTAINS("apoc.coll.contains(LIST, ANY): BOOLEAN"),
  COLL_CONTAINS_ALL("apoc.coll.containsAll(LIST, LIST): BOOLEAN"),
  COLL_INDEX_OF("apoc.coll.indexOf(LIST, ANY): INTEGER"),
  COLL_OCCURRENCES("apoc.coll.occurrences(LIST, ANY): INTEGER"),
  COLL_TO_SET("apoc.coll.toSet(LIST): LIST"),
  COLL_UNION("apoc.coll.union(LIST, LIST): LIST"),
  COLL_UNION_ALL("apoc.coll.unionAll(LIST, LIST): LIST"),
  COLL_INTERSECTION("apoc.coll.intersection(LIST, LIST): LIST"),
  COLL_SUBTRACT("apoc.coll.subtract(LIST, LIST): LIST"),
  COLL_REMOVE_ALL("apoc.coll.removeAll(LIST, LIST): LIST"),
  COLL_DISJUNCTION("apoc.coll.disjunction(LIST, LIST): LIST"),
  COLL_DUPLICATES("apoc.coll.duplicates(LIST): LIST"),
  COLL_FREQUENCIES("apoc.coll.frequencies(LIST): LIST"),
  COLL_FLATTEN("apoc.coll.flatten(LIST, BOOLEAN?): LIST"),
  COLL_PAIRS("apoc.coll.pairs(LIST): LIST"),
  COLL_PAIRS_MIN("apoc.coll.pairsMin(LIST): LIST"),
  COLL_ZIP("apoc.coll.zip(LIST, LIST): LIST"),

  MAP_GET("apoc.map.get(MAP|NODE|RELATIONSHIP, STRING, ANY?, BOOLEAN?): ANY"),
  MAP_SUBMAP("apoc.map.submap(MAP|NODE|RELATIONSHIP, LIST, LIST?, BOOLEAN?): MAP"),
  MAP_MERGE("apoc.map.merge(MAP|NODE|RELATIONSHIP, MAP|NODE|RELATIONSHIP): MAP"),
  MAP_MERGE_LIST("apoc.map.mergeList(LIST): MAP"),
  MAP_SET_KEY("apoc.map.setKey(MAP|NODE|RELATIONSHIP, STRING, ANY): MAP"),
  MAP_REMOVE_KEY("apoc.map.removeKey(MAP|NODE|RELATIONSHIP, STRING, MAP?): MAP"),
  MAP_REMOVE_KEYS("apoc.map.removeKeys(MAP|NODE|RELATIONSHIP, LIST, MAP?): MAP"),
  MAP_CLEAN("apoc.map.clean(MAP|NODE|RELATIONSHIP, LIST, LIST): MAP"),
  MAP_FROM_PAIRS("apoc.map.fromPairs(LIST): MAP"),
  MAP_FROM_LISTS("apoc.map.fromLists(LIST, LIST): MAP"),

  PATH_CREATE("apoc.path.create(NODE, LIST?): PATH"),
  PATH_SLICE("apoc.path.slice(PATH, INTEGER?, INTEGER?): PATH"),
  PATH_COMBINE("apoc.path.combine(PATH, PATH): PATH"),
  PATH_ELEMENTS("apoc.path.elements(PATH): LIST"),
  DATE_CONVERT_FORMAT("apoc.date.convertFormat(STRING, STRING, STRING?): STRING"),
  CONVERT_TO_JSON("apoc.convert.toJson(ANY): STRING"),
  CONVERT_FROM_JSON_MAP("apoc.convert.fromJsonMap(STRING): MAP"),
  CONVERT_FROM_JSON_LIST("apoc.convert.fromJsonList(STRING): LIST"),

  TIMESTAMP("timestamp(): INTEGER"),
  DATE("date(STRING|MAP|INSTANT?): DATE"),
  TIME("time(STRING|MAP|INSTANT?): TIME"),
  LOCAL_TIME("localtime(STRING|MAP|INSTANT?): LOCAL_TIME"),
  DATE_TIME("datetime(STRING|MAP|INSTANT?): DATE_TIME"),
  LOCAL_DATE_TIME("localdatetime(STRING|MAP|INSTANT?): LOCAL_DATE_TIME"),
  DATE_TRANSACTION("date.transaction(STRING?): DATE"),
  TIME_TRANSACTION("time.transaction(STRING?): TIME"),
  LOCAL_TIME_TRANSACTION("localtime.transaction(STRING?): LOCAL_TIME"),
  DATE_TIME_TRANSACTION("datetime.transaction(STRING?): DATE_TIME"),
  LOCAL_DATE_TIME_TRANSACTION("localdatetime.transaction(STRING?): LOCAL_DATE_TIME"),
  DATE_STATEMENT("date.statement(STRING?): DATE"),
  TIME_STATEMENT("time.statement(STRING?): TIME"),
  LOCAL_TIME_STATEMENT("localtime.statement(STRING?): LOCAL_TIME"),
  DATE_TIME_STATEMENT("datetime.statement(STRING?): DATE_TIME"),
  LOCAL_DATE_TIME_STATEMENT("localdatetime.statement(STRING?): LOCAL_DATE_TIME"),
  DATE_REALTIME("date.realtime(STRING?): DATE"),
  TIME_REALTIME("time.realtime(STRING?): TIME"),
  LOCAL_TIME_REALTIME("localtime.realtime(STRING?): LOCAL_TIME"),
  DATE_TIME_REALTIME("datetime.realtime(STRING?): DATE_TIME"),
  LOCAL_DATE_TIME_REALTIME("localdatetime.realtime(STRING?): LOCAL_DATE_TIME"),
  DATE_TRUNCATE("date.truncate(STRING, INSTANT?, MAP?): DATE"),
  TIME_TRUNCATE("time.truncate(STRING, INSTANT?, MAP?): TIME"),
  LOCAL_TIME_TRUNCATE("localtime.truncate(STRING, INSTANT?, MAP?): LOCAL_TIME"),
  DATE_TIME_TRUNCATE("datetime.truncate(STRING, INSTANT?, MAP?): DATE_TIME"),
  LOCAL_DATE_TIME_TRUNCATE("localdatetime.truncate(STRING, INSTANT?, MAP?): LOCAL_DATE_TIME"),
  FROM_EPOCH("datetime.fromEpoch(INTEGER, INTEGER): DATE_TIME"),
  FROM_EPOCH_MILLIS("datetime.fromEpochMillis(INTEGER): DATE_TIME"),
  DURATION("duration(STRING|MAP|DURATION): DURATION"),
  DURATION_BETWEEN("duration.between(INSTANT, INSTANT): DURATION"),
  DURATION_IN_MONTHS("duration.inMonths(INSTANT, INSTANT): DURATION"),
  DURATION_IN_DAYS("duration.inDays(INSTANT, INSTANT): DURATION"),
  DURATION_IN_SECONDS("duration.inSeconds(INSTANT, INSTANT): DURATION");

  private static final Map<String, ScalarFunction> BY_NAME =
      Arrays.stream(values())
          .collect(Collectors.toMap(f -> f.signature.name().toLowerCase(Locale.ROOT), f -> f));

  private static final Map<String, ScalarFunction> BY_OTHER_NAME =
      Map.of(
          "trim", TRIM,
          "lower", TO_LOWER,
          "upper", TO_UPPER,
          "character_length", CHAR_LENGTH,
          "ceiling", CEIL,
          "ln", LOG,
          "path_length", LENGTH);

  @SuppressWarnings("ImmutableEnumChecker") // A record of unmodifiable lists.
  private final Signature signature;

  private final Apoc.@Nullable Family family;

  ScalarFunction(String signature) {
    this.family = Apoc.Family.of(signature);
    this.signature = Signature.parse(signature);
  }

  /** The function of that name, in any letter case, or null. */
  public static @Nullable ScalarFunction named(String name) {
    String lower = Strings.lowerAscii(name);
    return BY_NAME.containsKey(lower) ? BY_NAME.get(lower) : BY_OTHER_NAME.get(lower);
  }

  /** Whether it reads the properties of any vertex or edge within its arguments by itself. */
  public boolean readsElements() {
    return this == AS_NODE || this == CONVERT_TO_JSON || family == Apoc.Family.MAP;
  }

  Apoc.@Nullable Family apocFamily() {
    return family;
  }

  public Signature signature() {
    return signature;
  }

  /**
   * Whether equal arguments give equal results throughout one run of a statement. No call may be
   * evaluated ahead of the run, since it may read the statement's clock.
   */
  public boolean deterministic() {
    return this != RAND && this != RANDOM_UUID && !name().endsWith("_REALTIME");
  }
}
