-- The driver speaks only UTF-8, and a database of another encoding may hold bytes that have no place in it. Both stores have the
-- same encoding, so there a parcel's texts travel as their bytes. No array or record begins with the sign that marks them.

-- name: wrapped
CASE WHEN getdatabaseencoding() = 'UTF8' THEN ${text} ELSE '#' || encode(convert_to(${text}, getdatabaseencoding()), 'base64') END

-- name: unwrapped
(SELECT CASE WHEN starts_with(t, '#') THEN convert_from(decode(substr(t, 2), 'base64'), getdatabaseencoding()) ELSE t END
 FROM (SELECT ?::text AS t OFFSET 0) sent)

-- name: columns
${size}, (parcel).stamps, ${keys}, (parcel).epochs, (parcel).counters, ${records}, ${unfit}, (parcel).units, (parcel).sequences, (parcel).settled
