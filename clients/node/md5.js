'use strict';

// MD5 (RFC 1321), with which the server identifies the data of an attachment. Browsers have no function for it.

const SHIFT_COUNTS = [7, 12, 17, 22, 5, 9, 14, 20, 4, 11, 16, 23, 6, 10, 15, 21];
const STEP_CONSTANTS = Int32Array.from({ length: 64 }, (_, step) => Math.floor(Math.abs(Math.sin(step + 1)) * 2 ** 32));

/** Returns the MD5 of the bytes that `base64` encodes, in Base64. Throws if the encoding is invalid. @param {string} base64 */
function computeMd5(base64) {
  const binary = atob(base64);
  const message = new DataView(new ArrayBuffer(Math.ceil((binary.length + 9) / 64) * 64));
  for (let index = 0; index < binary.length; index++) message.setUint8(index, binary.charCodeAt(index));
  message.setUint8(binary.length, 0x80);
  message.setBigUint64(message.byteLength - 8, BigInt(binary.length) * 8n, true);

  const state = Int32Array.of(0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476);
  for (let offset = 0; offset < message.byteLength; offset += 64) hashBlock(state, message, offset);
  return btoa(String.fromCharCode(...[...state].flatMap((word) => [0, 8, 16, 24].map((shiftCount) => (word >>> shiftCount) & 0xff))));
}

/** Adds the 64 bytes at `offset` to `state`. @param {Int32Array} state @param {DataView} message @param {number} offset */
function hashBlock(state, message, offset) {
  let [a, b, c, d] = state;
  for (let step = 0; step < 64; step++) {
    const round = step >> 4;
    const mixedBits = round === 0 ? (b & c) | (~b & d) : round === 1 ? (b & d) | (c & ~d) : round === 2 ? b ^ c ^ d : c ^ (b | ~d);
    const wordIndex = (round === 0 ? step : round === 1 ? 5 * step + 1 : round === 2 ? 3 * step + 5 : 7 * step) % 16;
    const sum = (a + mixedBits + STEP_CONSTANTS[step] + message.getInt32(offset + 4 * wordIndex, true)) | 0;
    const shiftCount = SHIFT_COUNTS[4 * round + (step % 4)];
    a = d;
    d = c;
    c = b;
    b = (b + ((sum << shiftCount) | (sum >>> (32 - shiftCount)))) | 0;
  }
  [a, b, c, d].forEach((word, index) => { state[index] += word; });
}

module.exports = { computeMd5 };
