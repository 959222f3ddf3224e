package keystone.bulk.mapping;

import java.util.List;
import java.util.stream.Stream;

/**
 * Words for an edge's start and end that belong together, folded as {@link ColumnNames#fold} does.
 */
record EndNames(Kind kind, List<String> starts, List<String> ends) {
  enum Kind {
    /** They give the direction, in whichever order they stand. */
    DIRECTION,
    /** The same, but they may also bound a period or a range. */
    RANGE,
    /** The direction depends on the type too: a payer PAID a payee, who WAS_PAID_BY the payer. */
    ROLE
  }

  static final List<EndNames> ALL =
      List.of(
          of(Kind.DIRECTION, "source src origin orig", "target tgt dst dest destination to"),
          of(Kind.DIRECTION, "from", "target tgt dst dest destination"),
          of(Kind.DIRECTION, "quelle bron kalla zrodło", "ziel doel mal cel"),
          of(Kind.DIRECTION, "origen origem origine", "destino destinazione destination"),
          of(Kind.DIRECTION, "source", "cible"),
          of(Kind.DIRECTION, "источник 源 起点 始点", "цель 目标 终点 終点"),
          of(Kind.RANGE, "from", "to"),
          of(Kind.RANGE, "start", "end"),
          of(Kind.RANGE, "von", "nach an zu"),
          of(Kind.RANGE, "de da desde", "a para vers hacia"),
          of(Kind.RANGE, "van fran fra", "naar till til"),
          of(Kind.ROLE, "subject", "object"),
          of(Kind.ROLE, "parent", "child"),
          of(Kind.ROLE, "caller", "callee called"),
          of(Kind.ROLE, "follower", "followee followed following"),
          of(Kind.ROLE, "investor owner guarantor", "investee owned guaranteed"),
          of(
              Kind.ROLE,
              "sender payer payor debtor originator remitter absender zahler auftraggeber"
                  + " expediteur emetteur payeur debiteur remitente emisor pagador ordenante deudor"
                  + " remetente mittente ordinante debitore afzender betaler avsandare nadawca"
                  + " отправитель плательщик 付款人 付款方 发送方 送金人",
              "receiver recipient payee creditor beneficiary empfanger empfaenger"
                  + " zahlungsempfanger begunstigter destinataire beneficiaire crediteur creancier"
                  + " destinatario receptor beneficiario acreedor recebedor creditore ontvanger"
                  + " begunstigde mottagare odbiorca получатель 收款人 收款方 接收方 受取人"));

  /** What is left of a folded name without one of the words, for each way in which it has one. */
  static Stream<String> stems(String name, List<String> words) {
    return words.stream()
        .flatMap(word ->
            Stream.of(name.indexOf(word), name.lastIndexOf(word))
                .filter(at -> at >= 0)
                .distinct()
                .map(at -> name.substring(0, at) + name.substring(at + word.length())));
  }

  static boolean isEndWord(String word) {
    return allWords().anyMatch(word::equals);
  }

  /** The rest of a folded name, for each such word that it starts with. */
  static Stream<String> afterEndWord(String name) {
    return allWords()
        .filter(word -> word.length() > 1 && name.startsWith(word))
        .map(word -> name.substring(word.length()));
  }

  private static Stream<String> allWords() {
    return ALL.stream().flatMap(names -> Stream.concat(names.starts.stream(), names.ends.stream()));
  }

  private static EndNames of(Kind kind, String starts, String ends) {
    return new EndNames(kind, words(starts), words(ends));
  }

  private static List<String> words(String text) {
    return Stream.of(text.split(" ")).map(ColumnNames::fold).toList();
  }
}
