// Reads and builds blobs in segments, because a body can exceed the 512 MiB that a string holds.

const SLICE_BYTES = 4 << 20;
// The gateway sends `counts` last, after `programs`. No JSON string contains this text, because it escapes its quotes.
const COUNTS_PREFIX = '],"counts":[';

/** Yields the text of `blob` in segments. Each but the last ends with `separator`. */
export async function* readSegments(blob, separator) {
  const decoder = new TextDecoder();
  let text = "";
  for (let offset = 0; offset < blob.size; offset += SLICE_BYTES) {
    text += decoder.decode(await blob.slice(offset, offset + SLICE_BYTES).arrayBuffer(), { stream: true });
    const index = text.lastIndexOf(separator);
    if (index < 0) continue;
    yield text.slice(0, index + separator.length);
    text = text.slice(index + separator.length);
  }
  yield text;
}

/** Yields the batch object without its counts, then the counts of each point. */
export async function* parseBatch(blob) {
  let head = "";
  for await (let text of readSegments(blob, "},")) {
    if (head !== null) {
      const [before, after] = text.split(COUNTS_PREFIX);
      head += before;
      if (after === undefined) continue;
      yield JSON.parse(`${head}]}`);
      [head, text] = [null, after];
    }
    yield* JSON.parse(`[${text.slice(0, text.endsWith(",") ? -1 : -2)}]`);
  }
  if (head !== null) yield JSON.parse(head);
}

/** Returns the concatenation of the asynchronous iterator `texts`. */
export function buildBlob(texts) {
  const encoder = new TextEncoder();
  const pull = async (stream) => {
    const { done, value } = await texts.next();
    return done ? stream.close() : stream.enqueue(encoder.encode(value));
  };
  return new Response(new ReadableStream({ pull })).blob();
}
