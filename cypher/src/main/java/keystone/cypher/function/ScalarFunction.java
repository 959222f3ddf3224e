package keystone.cypher.function;

import static keystone.cypher.function.Traits.GUARDS;
import static keystone.cypher.function.Traits.MAY_FAIL;
import static keystone.cypher.function.Traits.READS_LABELS;
import static keystone.cypher.function.Traits.READS_PROPERTIES;
import static keystone.cypher.function.Traits.TOTAL;
import static keystone.cypher.function.Traits.VARIES;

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
  ID(TOTAL, "id(NODE|RELATIONSHIP): INTEGER"),
  ELEMENT_ID(TOTAL, "elementId(NODE|RELATIONSHIP): STRING"),
  LABELS(READS_LABELS, "labels(NODE): LIST<STRING>"),
  TYPE(MAY_FAIL, "type(RELATIONSHIP): STRING"),
  START_NODE(MAY_FAIL, "startNode(RELATIONSHIP): NODE"),
  END_NODE(MAY_FAIL, "endNode(RELATIONSHIP): NODE"),
  KEYS(READS_PROPERTIES, "keys(MAP|NODE|RELATIONSHIP): LIST<STRING>"),
  PROPERTIES(READS_PROPERTIES, "properties(MAP|NODE|RELATIONSHIP): MAP"),
  NODES(MAY_FAIL, "nodes(PATH): LIST<NODE>"),
  RELATIONSHIPS(MAY_FAIL, "relationships(PATH): LIST<RELATIONSHIP>"),
  LENGTH(MAY_FAIL, "length(PATH): INTEGER"),

  /** It is given the vertex that has the id, which the parser has a subquery find. */
  AS_NODE(READS_PROPERTIES, "gds.util.asNode(ANY): NODE"),

  COALESCE(MAY_FAIL, "coalesce(ANY...): ANY"),
  NULL_IF(MAY_FAIL, "nullIf(ANY, ANY): ANY"),
  VALUE_TYPE(MAY_FAIL, "valueType(ANY): STRING"),
  SIZE(MAY_FAIL, "size(LIST|STRING): INTEGER"),
  IS_EMPTY(MAY_FAIL, "isEmpty(LIST|STRING|MAP): BOOLEAN"),
  HEAD(MAY_FAIL, "head(LIST): ANY"),
  LAST(MAY_FAIL, "last(LIST): ANY"),
  TAIL(MAY_FAIL, "tail(LIST): LIST"),
  REVERSE(MAY_FAIL, "reverse(LIST|STRING): LIST|STRING"),
  RANGE(MAY_FAIL, "range(ANY, ANY, ANY?): LIST<INTEGER>"),

  TO_BOOLEAN(MAY_FAIL, "toBoolean(BOOLEAN|STRING|INTEGER): BOOLEAN"),
  TO_INTEGER(MAY_FAIL, "toInteger(BOOLEAN|STRING|NUMBER): INTEGER"),
  TO_FLOAT(MAY_FAIL, "toFloat(STRING|NUMBER): FLOAT"),
  TO_STRING(MAY_FAIL, "toString(BOOLEAN|STRING|NUMBER|INSTANT|DURATION|POINT): STRING"),
  TO_BOOLEAN_OR_NULL(MAY_FAIL, "toBooleanOrNull(ANY): BOOLEAN"),
  TO_INTEGER_OR_NULL(MAY_FAIL, "toIntegerOrNull(ANY): INTEGER"),
  TO_FLOAT_OR_NULL(MAY_FAIL, "toFloatOrNull(ANY): FLOAT"),
  TO_STRING_OR_NULL(MAY_FAIL, "toStringOrNull(ANY): STRING"),
  TO_BOOLEAN_LIST(MAY_FAIL, "toBooleanList(LIST): LIST<BOOLEAN>"),
  TO_INTEGER_LIST(MAY_FAIL, "toIntegerList(LIST): LIST<INTEGER>"),
  TO_FLOAT_LIST(MAY_FAIL, "toFloatList(LIST): LIST<FLOAT>"),
  TO_STRING_LIST(MAY_FAIL, "toStringList(LIST): LIST<STRING>"),

  ABS(MAY_FAIL, "abs(NUMBER): NUMBER"),
  SIGN(MAY_FAIL, "sign(NUMBER): INTEGER"),
  CEIL(MAY_FAIL, "ceil(NUMBER): FLOAT"),
  FLOOR(MAY_FAIL, "floor(NUMBER): FLOAT"),
  ROUND(MAY_FAIL, "round(NUMBER, NUMBER?, STRING?): FLOAT"),
  IS_NAN(MAY_FAIL, "isNaN(NUMBER): BOOLEAN"),
  SQRT(MAY_FAIL, "sqrt(NUMBER): FLOAT"),
  EXP(MAY_FAIL, "exp(NUMBER): FLOAT"),
  LOG(MAY_FAIL, "log(NUMBER): FLOAT"),
  LOG10(MAY_FAIL, "log10(NUMBER): FLOAT"),
  SIN(MAY_FAIL, "sin(NUMBER): FLOAT"),
  COS(MAY_FAIL, "cos(NUMBER): FLOAT"),
  TAN(MAY_FAIL, "tan(NUMBER): FLOAT"),
  COT(MAY_FAIL, "cot(NUMBER): FLOAT"),
  ASIN(MAY_FAIL, "asin(NUMBER): FLOAT"),
  ACOS(MAY_FAIL, "acos(NUMBER): FLOAT"),
  ATAN(MAY_FAIL, "atan(NUMBER): FLOAT"),
  ATAN2(MAY_FAIL, "atan2(NUMBER, NUMBER): FLOAT"),
  HAVERSIN(MAY_FAIL, "haversin(NUMBER): FLOAT"),
  DEGREES(MAY_FAIL, "degrees(NUMBER): FLOAT"),
  RADIANS(MAY_FAIL, "radians(NUMBER): FLOAT"),
  E(MAY_FAIL, "e(): FLOAT"),
  PI(MAY_FAIL, "pi(): FLOAT"),
  RAND(VARIES, "rand(): FLOAT"),
  RANDOM_UUID(VARIES, "randomUUID(): STRING"),

  TO_LOWER(MAY_FAIL, "toLower(STRING): STRING"),
  TO_UPPER(MAY_FAIL, "toUpper(STRING): STRING"),
  TRIM(MAY_FAIL, "btrim(STRING, STRING?): STRING"),
  LTRIM(MAY_FAIL, "ltrim(STRING, STRING?): STRING"),
  RTRIM(MAY_FAIL, "rtrim(STRING, STRING?): STRING"),
  LEFT(MAY_FAIL, "left(STRING, INTEGER): STRING"),
  RIGHT(MAY_FAIL, "right(STRING, INTEGER): STRING"),
  SUBSTRING(MAY_FAIL, "substring(STRING, INTEGER, INTEGER?): STRING"),
  REPLACE(MAY_FAIL, "replace(STRING, STRING, STRING): STRING"),
  SPLIT(MAY_FAIL, "split(STRING, STRING|LIST): LIST<STRING>"),
  CHAR_LENGTH(MAY_FAIL, "char_length(STRING): INTEGER"),
  NORMALIZE(MAY_FAIL, "normalize(STRING, STRING): STRING"),

  POINT(READS_PROPERTIES, "point(MAP|NODE|RELATIONSHIP): POINT"),
  POINT_DISTANCE(MAY_FAIL, "point.distance(ANY, ANY): FLOAT"),
  POINT_WITHIN_BOX(MAY_FAIL, "point.withinBBox(ANY, ANY, ANY): BOOLEAN"),
  COSINE_SIMILARITY(MAY_FAIL, "vector.similarity.cosine(LIST, LIST): FLOAT"),
  EUCLIDEAN_SIMILARITY(MAY_FAIL, "vector.similarity.euclidean(LIST, LIST): FLOAT"),

  TEXT_CLEAN(MAY_FAIL, "apoc.text.clean(STRING): STRING"),
  TEXT_COMPARE_CLEANED(MAY_FAIL, "apoc.text.compareCleaned(STRING, STRING): BOOLEAN"),
  TEXT_DISTANCE(MAY_FAIL, "apoc.text.distance(STRING, STRING): INTEGER"),
  TEXT_LEVENSHTEIN_DISTANCE(MAY_FAIL, "apoc.text.levenshteinDistance(STRING, STRING): INTEGER"),
  TEXT_LEVENSHTEIN_SIMILARITY(MAY_FAIL, "apoc.text.levenshteinSimilarity(STRING, STRING): FLOAT"),
  TEXT_FUZZY_MATCH(MAY_FAIL, "apoc.text.fuzzyMatch(STRING, STRING): BOOLEAN"),
  TEXT_HAMMING_DISTANCE(MAY_FAIL, "apoc.text.hammingDistance(STRING, STRING): INTEGER"),
  TEXT_JARO_WINKLER_DISTANCE(MAY_FAIL, "apoc.text.jaroWinklerDistance(STRING, STRING): FLOAT"),
  TEXT_SORENSEN_DICE_SIMILARITY(
      MAY_FAIL, "apoc.text.sorensenDiceSimilarity(STRING, STRING, STRING?): FLOAT"),
  TEXT_PHONETIC(MAY_FAIL, "apoc.text.phonetic(STRING): STRING"),
  TEXT_DOUBLE_METAPHONE(MAY_FAIL, "apoc.text.doubleMetaphone(STRING): STRING"),
  TEXT_JOIN(MAY_FAIL, "apoc.text.join(LIST, STRING): STRING"),
  TEXT_REPLACE(MAY_FAIL, "apoc.text.replace(STRING, STRING, STRING): STRING"),
  TEXT_REGREPLACE(MAY_FAIL, "apoc.text.regreplace(STRING, STRING, STRING): STRING"),
  TEXT_SPLIT(MAY_FAIL, "apoc.text.split(STRING, STRING, INTEGER?): LIST<STRING>"),
  TEXT_REGEX_GROUPS(MAY_FAIL, "apoc.text.regexGroups(STRING, STRING): LIST"),
  TEXT_CAPITALIZE(MAY_FAIL, "apoc.text.capitalize(STRING): STRING"),
  TEXT_CAPITALIZE_ALL(MAY_FAIL, "apoc.text.capitalizeAll(STRING): STRING"),
  TEXT_DECAPITALIZE(MAY_FAIL, "apoc.text.decapitalize(STRING): STRING"),
  TEXT_LPAD(MAY_FAIL, "apoc.text.lpad(STRING, INTEGER, STRING?): STRING"),
  TEXT_RPAD(MAY_FAIL, "apoc.text.rpad(STRING, INTEGER, STRING?): STRING"),

  UTIL_VALIDATE_PREDICATE(GUARDS, "apoc.util.validatePredicate(BOOLEAN, STRING, LIST): BOOLEAN"),
  UTIL_MD5(MAY_FAIL, "apoc.util.md5(LIST): STRING"),
  UTIL_SHA1(MAY_FAIL, "apoc.util.sha1(LIST): STRING"),
  UTIL_SHA256(MAY_FAIL, "apoc.util.sha256(LIST): STRING"),
  UTIL_SHA512(MAY_FAIL, "apoc.util.sha512(LIST): STRING"),

  COLL_SUM(MAY_FAIL, "apoc.coll.sum(LIST): FLOAT"),
  COLL_AVG(MAY_FAIL, "apoc.coll.avg(LIST): FLOAT"),
  COLL_MIN(MAY_FAIL, "apoc.coll.min(LIST): ANY"),
  COLL_MAX(MAY_FAIL, "apoc.coll.max(LIST): ANY"),
  COLL_SORT(MAY_FAIL, "apoc.coll.sort(LIST): LIST"),
  COLL_CONTAINS(MAY_FAIL, "apoc.coll.contains(LIST, ANY): BOOLEAN"),
  COLL_CONTAINS_ALL(MAY_FAIL, "apoc.coll.containsAll(LIST, LIST): BOOLEAN"),
  COLL_INDEX_OF(MAY_FAIL, "apoc.coll.indexOf(LIST, ANY): INTEGER"),
  COLL_OCCURRENCES(MAY_FAIL, "apoc.coll.occurrences(LIST, ANY): INTEGER"),
  COLL_TO_SET(MAY_FAIL, "apoc.coll.toSet(LIST): LIST"),
  COLL_UNION(MAY_FAIL, "apoc.coll.union(LIST, LIST): LIST"),
  COLL_UNION_ALL(MAY_FAIL, "apoc.coll.unionAll(LIST, LIST): LIST"),
  COLL_INTERSECTION(MAY_FAIL, "apoc.coll.intersection(LIST, LIST): LIST"),
  COLL_SUBTRACT(MAY_FAIL, "apoc.coll.subtract(LIST, LIST): LIST"),
  COLL_REMOVE_ALL(MAY_FAIL, "apoc.coll.removeAll(LIST, LIST): LIST"),
  COLL_DISJUNCTION(MAY_FAIL, "apoc.coll.disjunction(LIST, LIST): LIST"),
  COLL_DUPLICATES(MAY_FAIL, "apoc.coll.duplicates(LIST): LIST"),
  COLL_FREQUENCIES(MAY_FAIL, "apoc.coll.frequencies(LIST): LIST"),
  COLL_FLATTEN(MAY_FAIL, "apoc.coll.flatten(LIST, BOOLEAN?): LIST"),
  COLL_PAIRS(MAY_FAIL, "apoc.coll.pairs(LIST): LIST"),
  COLL_PAIRS_MIN(MAY_FAIL, "apoc.coll.pairsMin(LIST): LIST"),
  COLL_ZIP(MAY_FAIL, "apoc.coll.zip(LIST, LIST): LIST"),

  MAP_GET(READS_PROPERTIES, "apoc.map.get(MAP|NODE|RELATIONSHIP, STRING, ANY?, BOOLEAN?): ANY"),
  MAP_SUBMAP(
      READS_PROPERTIES, "apoc.map.submap(MAP|NODE|RELATIONSHIP, LIST, LIST?, BOOLEAN?): MAP"),
  MAP_MERGE(READS_PROPERTIES, "apoc.map.merge(MAP|NODE|RELATIONSHIP, MAP|NODE|RELATIONSHIP): MAP"),
  MAP_MERGE_LIST(READS_PROPERTIES, "apoc.map.mergeList(LIST): MAP"),
  MAP_SET_KEY(READS_PROPERTIES, "apoc.map.setKey(MAP|NODE|RELATIONSHIP, STRING, ANY): MAP"),
  MAP_REMOVE_KEY(READS_PROPERTIES, "apoc.map.removeKey(MAP|NODE|RELATIONSHIP, STRING, MAP?): MAP"),
  MAP_REMOVE_KEYS(READS_PROPERTIES, "apoc.map.removeKeys(MAP|NODE|RELATIONSHIP, LIST, MAP?): MAP"),
  MAP_CLEAN(READS_PROPERTIES, "apoc.map.clean(MAP|NODE|RELATIONSHIP, LIST, LIST): MAP"),
  MAP_FROM_PAIRS(READS_PROPERTIES, "apoc.map.fromPairs(LIST): MAP"),
  MAP_FROM_LISTS(READS_PROPERTIES, "apoc.map.fromLists(LIST, LIST): MAP"),

  PATH_CREATE(MAY_FAIL, "apoc.path.create(NODE, LIST?): PATH"),
  PATH_SLICE(MAY_FAIL, "apoc.path.slice(PATH, INTEGER?, INTEGER?): PATH"),
  PATH_COMBINE(MAY_FAIL, "apoc.path.combine(PATH, PATH): PATH"),
  PATH_ELEMENTS(MAY_FAIL, "apoc.path.elements(PATH): LIST"),
  DATE_CONVERT_FORMAT(MAY_FAIL, "apoc.date.convertFormat(STRING, STRING, STRING?): STRING"),
  CONVERT_TO_JSON(READS_PROPERTIES.and(READS_LABELS), "apoc.convert.toJson(ANY): STRING"),
  CONVERT_FROM_JSON_MAP(MAY_FAIL, "apoc.convert.fromJsonMap(STRING): MAP"),
  CONVERT_FROM_JSON_LIST(MAY_FAIL, "apoc.convert.fromJsonList(STRING): LIST"),

  TIMESTAMP(MAY_FAIL, "timestamp(): INTEGER"),
  DATE(MAY_FAIL, "date(STRING|MAP|INSTANT?): DATE"),
  TIME(MAY_FAIL, "time(STRING|MAP|INSTANT?): TIME"),
  LOCAL_TIME(MAY_FAIL, "localtime(STRING|MAP|INSTANT?): LOCAL_TIME"),
  DATE_TIME(MAY_FAIL, "datetime(STRING|MAP|INSTANT?): DATE_TIME"),
  LOCAL_DATE_TIME(MAY_FAIL, "localdatetime(STRING|MAP|INSTANT?): LOCAL_DATE_TIME"),
  DATE_TRANSACTION(MAY_FAIL, "date.transaction(STRING?): DATE"),
  TIME_TRANSACTION(MAY_FAIL, "time.transaction(STRING?): TIME"),
  LOCAL_TIME_TRANSACTION(MAY_FAIL, "localtime.transaction(STRING?): LOCAL_TIME"),
  DATE_TIME_TRANSACTION(MAY_FAIL, "datetime.transaction(STRING?): DATE_TIME"),
  LOCAL_DATE_TIME_TRANSACTION(MAY_FAIL, "localdatetime.transaction(STRING?): LOCAL_DATE_TIME"),
  DATE_STATEMENT(MAY_FAIL, "date.statement(STRING?): DATE"),
  TIME_STATEMENT(MAY_FAIL, "time.statement(STRING?): TIME"),
  LOCAL_TIME_STATEMENT(MAY_FAIL, "localtime.statement(STRING?): LOCAL_TIME"),
  DATE_TIME_STATEMENT(MAY_FAIL, "datetime.statement(STRING?): DATE_TIME"),
  LOCAL_DATE_TIME_STATEMENT(MAY_FAIL, "localdatetime.statement(STRING?): LOCAL_DATE_TIME"),
  DATE_REALTIME(VARIES, "date.realtime(STRING?): DATE"),
  TIME_REALTIME(VARIES, "time.realtime(STRING?): TIME"),
  LOCAL_TIME_REALTIME(VARIES, "localtime.realtime(STRING?): LOCAL_TIME"),
  DATE_TIME_REALTIME(VARIES, "datetime.realtime(STRING?): DATE_TIME"),
  LOCAL_DATE_TIME_REALTIME(VARIES, "localdatetime.realtime(STRING?): LOCAL_DATE_TIME"),
  DATE_TRUNCATE(MAY_FAIL, "date.truncate(STRING, INSTANT?, MAP?): DATE"),
  TIME_TRUNCATE(MAY_FAIL, "time.truncate(STRING, INSTANT?, MAP?): TIME"),
  LOCAL_TIME_TRUNCATE(MAY_FAIL, "localtime.truncate(STRING, INSTANT?, MAP?): LOCAL_TIME"),
  DATE_TIME_TRUNCATE(MAY_FAIL, "datetime.truncate(STRING, INSTANT?, MAP?): DATE_TIME"),
  LOCAL_DATE_TIME_TRUNCATE(
      MAY_FAIL, "localdatetime.truncate(STRING, INSTANT?, MAP?): LOCAL_DATE_TIME"),
  FROM_EPOCH(MAY_FAIL, "datetime.fromEpoch(INTEGER, INTEGER): DATE_TIME"),
  FROM_EPOCH_MILLIS(MAY_FAIL, "datetime.fromEpochMillis(INTEGER): DATE_TIME"),
  DURATION(MAY_FAIL, "duration(STRING|MAP|DURATION): DURATION"),
  DURATION_BETWEEN(MAY_FAIL, "duration.between(INSTANT, INSTANT): DURATION"),
  DURATION_IN_MONTHS(MAY_FAIL, "duration.inMonths(INSTANT, INSTANT): DURATION"),
  DURATION_IN_DAYS(MAY_FAIL, "duration.inDays(INSTANT, INSTANT): DURATION"),
  DURATION_IN_SECONDS(MAY_FAIL, "duration.inSeconds(INSTANT, INSTANT): DURATION");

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

  @SuppressWarnings("ImmutableEnumChecker") // A record of one int.
  private final Traits traits;

  ScalarFunction(Traits traits, String signature) {
    this.traits = traits;
    this.family = Apoc.Family.of(signature);
    this.signature = Signature.parse(signature);
  }

  /** The function of that name, in any letter case, or null. */
  public static @Nullable ScalarFunction named(String name) {
    String lower = Strings.lowerAscii(name);
    return BY_NAME.containsKey(lower) ? BY_NAME.get(lower) : BY_OTHER_NAME.get(lower);
  }

  Apoc.@Nullable Family apocFamily() {
    return family;
  }

  public Signature signature() {
    return signature;
  }

  /** Whatever they are, no call may be evaluated ahead of the run, whose clock it may read. */
  public Traits traits() {
    return traits;
  }
}
