package keystone.bulk.mapping;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What people and programs call keys, row numbers and other columns. */
final class ColumnNames {
  /** Words that say only that a column identifies something. */
  private static final String ID = "id|key|uuid|guid|no|nr|num|number|nummer|code|node|vertex";

  private static final String THING =
      "user|account|acct|customer|client|person|member|product|item|device|card|company|node|country|city|region|airport|iata|icao|symbol|ticker";

  private static final Pattern ROW_NUMBER =
      Pattern.compile(
          "(unnamed|level|indexlevel)[0-9]+|index|idx|row(id|no|nr|num|number|index|names?)?|rn");
  private static final Pattern MAYBE_ROW_NUMBER =
      Pattern.compile(
          "[inx]|x1|(s|sl|sr|seq|serial|line|record|rec|lfd)?(no|nr|num|number)|seq|sequence|serial"
              + "|line|record|obs|pos|position|rank|count|counter|ordinal|zeile|ligne|fila|linea"
              + "|linha|riga|rij|rad|lp|序号|行号|番号|순번");
  private static final Pattern GENERATED =
      Pattern.compile("(_c?|col(umn)?_?|field_?|f|V|X)?[0-9]+", Pattern.CASE_INSENSITIVE);
  private static final Pattern ENDS_IN_ID =
      Pattern.compile("(?i:(.*[^\\p{L}\\p{N}])?(%s))|.*\\p{Ll}(Id|ID|Key|No|Code)".formatted(ID));
  private static final Pattern USUAL_KEY =
      Pattern.compile(
          "(%s)?(name|%s)*|e?mail(address)?|login|iban|sku|isbn|url|uri|ip|phone|title|word|label"
                  .formatted(THING, ID)
              + "|hash|md5|sha(1|256|512)");
  private static final String TIME = "date|time|timestamp|ts|day|month|year|valid|created|since";
  private static final Pattern TIME_WORD = Pattern.compile(".*(%s)(at|on)?|at".formatted(TIME));
  private static final Pattern OF_AN_EDGE =
      Pattern.compile(
          "(edge|rel|relationship|tx|txn|tran|transaction|transfer|payment|event)?(%s)*"
                  .formatted(ID)
              + "|amount|amt|value|weight|sum|currency|type|kind|label|step");

  private static final Pattern USUAL_PROPERTY =
      Pattern.compile(
          "(first|last|full|sur|nick|display)name|age|gender|address|state|zip|location|category"
              + "|status|role|department|description|price|quantity|salary|balance|score|rating"
              + "|population|lat(itude)?|lon(gitude)?|amount|value|weight|currency|type|kind"
              + "|date|time|timestamp|year|(created|updated)(at|on)");

  private ColumnNames() {}

  /** Without letter case, accents, spaces or punctuation: {@code From_ID} is {@code fromid}. */
  static String fold(String name) {
    String letters =
        Normalizer.normalize(name, Normalizer.Form.NFKD).replaceAll("[^\\p{L}\\p{N}]", "");
    return Normalizer.normalize(letters, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
  }

  /** As pandas, R, Spark and spreadsheets head the column in which they number the rows. */
  static boolean isRowNumber(String heading) {
    return heading.matches("#?|\\.\\.\\.1") || ROW_NUMBER.matcher(fold(heading)).matches();
  }

  /** A name that row numbers often have, but so do other things. */
  static boolean mayBeRowNumber(String name) {
    return MAYBE_ROW_NUMBER.matcher(fold(name)).matches();
  }

  /** As programs name the columns of a file without a header. */
  static boolean isGenerated(String name) {
    return GENERATED.matcher(name).matches();
  }

  /** A name that the keys of many labels have. */
  static boolean isUsualKey(String name) {
    return endsInId(name) || (!fold(name).isEmpty() && USUAL_KEY.matcher(fold(name)).matches());
  }

  /** A name that many files have for a column. */
  static boolean isUsual(String name) {
    return (isUsualKey(name) && !mayBeATitle(name) && !fold(name).equals("no"))
        || USUAL_PROPERTY.matcher(fold(name)).matches();
  }

  /** Whether a name for keys is also no word, as id and user_id are not, unlike name and user. */
  static boolean isNoWord(String name, String label) {
    String compound = "(%s|%s)(name|%s)+".formatted(THING, patternOf(label), ID);
    return fold(name).matches("id|uuid|guid|iata|icao|iban|isbn|sku|md5|sha[0-9]+|" + compound)
        || (endsInId(name) && !mayBeATitle(name) && !fold(name).matches(ID));
  }

  /** Several words, of which only the last is usual for a key, as in "Morse Code". */
  private static boolean mayBeATitle(String name) {
    return name.contains(" ") && !USUAL_KEY.matcher(fold(name)).matches();
  }

  /** Whether it says what a vertex is, as user_id does, and not what part it plays. */
  static boolean isOfAThing(String name) {
    return fold(name).matches("(%s)(%s)*".formatted(THING, ID));
  }

  /** Whether a word such as id or code ends the name. */
  static boolean endsInId(String name) {
    return ENDS_IN_ID.matcher(name).matches();
  }

  static boolean isOfTime(String name) {
    return TIME_WORD.matcher(fold(name)).matches();
  }

  /** A name for something of an edge's own, such as its id, time or amount. */
  static boolean isOfAnEdge(String name) {
    return isOfTime(name) || mayBeRowNumber(name) || OF_AN_EDGE.matcher(fold(name)).matches();
  }

  /** Whether the name is the label's, as {@code account} and {@code AccountId} are. */
  static boolean isNamedAfter(String name, String label) {
    return fold(name).matches("(%1$s)?%2$s(%1$s)*".formatted(ID, patternOf(label)));
  }

  /** Whether a folded text says no more than "a vertex of this label". It may be empty. */
  static boolean onlyIdentifies(String text, String label, @Nullable String key) {
    String ownKey = key == null ? "" : "|" + fold(key);
    return text.matches("(%s|%s%s){0,3}".formatted(ID, patternOf(label), ownKey));
  }

  /** A folded name without the label's at its start. */
  static String withoutLabel(String text, String label) {
    return fold(label).isEmpty() ? text : text.replaceFirst("^" + patternOf(label) + "?", "");
  }

  private static String patternOf(String label) {
    return fold(label).replaceFirst("(?<=..)s$", "").replace("account", "(account|acct|acc)")
        + "s?";
  }
}
